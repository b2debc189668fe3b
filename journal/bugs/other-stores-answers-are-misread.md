# Four answers of real stores were misread

**Found by** a model tester, who compared the client with providers' manuals, and put a stand-in before a real store. No provider was contacted, then or for the fix. **State:** fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| On Google, a rule that deletes after 30 days passed `doctor` | Its rules have an `Action` and a `Condition`, and no `Status` | Both forms are read. An action that is not known counts as harmful, a condition that is not known as true, and `doctor` warns if the keys may not read the rules |
| Keys without `kms:Decrypt` made `restore` say that history is damaged | Every object that exists is denied, and others are absent. A new process had read nothing, and took that for a store that sends other objects | A denial is one object's damage only once another has been read |
| A bucket on R2 got a standing `locks-not-renewed` | R2 gives each upload a version's id, but keeps no versions | The probe is overwritten, and must still be readable by that id |
| On Google every node warned every 10 s | Its `ObjectLockConfigurationNotFound` lacks the final `Error` | Both are known |

## Options

| Option | |
| --- | --- |
| With nothing read yet, call no failure damage | MinIO answers 503 for a rotten object. If that is the first that a process reads, it would wait for ever |
| Believe in versions if a GET returns the same id | It is not known whether R2 does. Reading the older bytes tests the thing itself |
| A setting that says "no lock" | Not needed once the probe is right |

## Tests

In `S3QuirksTest`: `NamesTheRulesOfGooglesFormThatDeleteOurObjects`, `ADenialIsNoDamageWhileTheKeysHaveReadNothing`, `AnIdForEachUploadIsNoProofOfVersions` and `KnowsGooglesWordForABucketWithoutLocks`.
