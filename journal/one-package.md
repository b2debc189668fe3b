# One package for Debian 12 and 13

The package could not be installed on Debian 13, which has libcbor, fmt and spdlog only in versions with other names. The lab's needs cpp-httplib too. Every other library kept its name, or is provided under the old one.

| Option | |
| --- | --- |
| Link those statically | Debian has no archive of any of them |
| Use their headers alone | libcbor has no such form, and each file that logs would compile all of spdlog |
| A package for each release | It needs a root and a whole build for each, and users with two releases need both |
| **Bring those four along, in `/usr/lib/varve`** | Built. They take 1.3 MB. Debian's fixes to them arrive only with a new package |

The path in the programs is absolute, since a node or splitter keeps a copy of its program elsewhere during an upgrade. That copy of 0.5.0 needs Debian 12's own three, so the package still recommends them.

We built both packages on Debian 12, from a build with `-O1`, and installed them with `apt` in a fresh root of Debian 13.8. The steps of `scripts/demo` ran there, on etcd 3.5.16 and curl 8.14, and both restores were exact.
That root had no systemd running, so the units were not tried. CI does not repeat this.
