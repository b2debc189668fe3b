# Deploying: details

Rare cases and exact rules that [the manual's page](../../docs/deploy.md) leaves out.

## Machines

With many dozens of nodes, give etcd machines of its own, with `--etcd`. The keys of a second site need [the same rights](../../docs/design/shipping.md#the-store) as those of the first.

A group's copies go to different failure domains. etcd's members are spread over them too, and there are only three if five would put a majority in one. A warning says if one still holds half of them: that takes three failure domains to avoid.

## Installing

The package brings its own libcbor, fmt and spdlog, in `/usr/lib/varve`.

Without the package: `scripts/build`, then `cmake --install build --prefix /usr/local`, `systemd-sysusers` and
`mkdir /etc/varve`.

## Without systemd

Run `varve etcd --config FILE` and `varve node --config FILE`. Unless it runs as root, give the node `ulimit -e 10`, as its unit does: without that, compression delays writes by a few milliseconds.

## Hosts

With `--no-devices`, `host setup` only exports the volumes over NBD. It takes `--from`, `--fill` and `--supersede` as `protect` does.

`varve host teardown` refuses while a device is mounted or a volume has a client. The disks, their history, the splitter's state and the host's config stay, so `host setup` needs no new invitation afterwards. For a host that has left for good, retire its volumes and revoke its name.

A primary that is missing at a start is left out until the next reload. So if a device can appear late in a boot, as one on
iSCSI can, make the splitter wait for it. `host setup` does that for every device. By hand, add these under `[Unit]`, with the name that `systemd-escape --path --suffix=device /dev/vg0/data` prints:

```ini
Wants=dev-vg0-data.device
After=dev-vg0-data.device
```
