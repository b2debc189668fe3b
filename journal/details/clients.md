# Using a volume: details

Rare cases and exact rules that [the manual's page](../../docs/clients.md) leaves out.

- A device of `varve attach` goes on only with the disk that it was made for: the live volume, or the same read-only moment. It keeps its connection when the splitter is replaced.
- One NBD request covers under 4 GiB, so a client trims 16 TB in a few thousand.
- Writes that a client left unanswered when it died are made in order, or not at all. A client that connects after it waits until they have ended.
- To relay NBD, listen on TCP. There, give a standby guest or the target of a live migration QEMU's `reconnect-delay`.
- On a thin primary, a resize and a restore take no space for their zeros either. A device that cannot zero by itself is read instead, and written only where it holds data.
