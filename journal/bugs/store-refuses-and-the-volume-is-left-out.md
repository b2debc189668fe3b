# A store's refusal left a volume out for good

The first check by model testers found it. A start asked history for its last writes, the store answered 403, and the splitter took that for a refusal of its own credentials. With a damaged timeline it did worse: it served the primary without those writes, and never tried the journals.

Any failure of that read is now an outage, so the start tries the journals, and then waits. It waits on damage too, since the object may return, and goes on without the writes only with `--supersede`. A timer would have been the system's own decision to lose saved writes.
The cost is that such a volume needs an operator.

`RollForward.WaitsWhileTheOnlyCopyOfItsWritesIsDamaged` shows the second. The simulated store cannot refuse, so only the tester's script has shown the first.
