# A thaw waited for the splitter that waited for it

The first check by model testers found it. A splitter was killed while its host was frozen. Its next start ran `thaw` before it served anything, but thawing ext4 writes
its superblock. So the command hung until its timeout, with every volume unserved, was killed, and was never run again.

The start now only begins the thaw, and goes on. Running it after the start instead would leave the host frozen for as long as the cluster is away, even where the thaw needs no volume.
The thaw's time does not run while a volume is still starting, and it is [repeated until it works](freeze-ends-after-its-thaw.md). It costs nothing.

`Freeze.AThawThatWritesOutlastsAStartAndAStall` shows it.
