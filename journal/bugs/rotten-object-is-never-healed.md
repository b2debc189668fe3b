# An object that the store refused as rotten was never named or healed

Found by a model tester in the first check of 0.2.0.

## How it showed

One byte of a pack rotted on MinIO's disk. MinIO then answered 503 for it. `check` exited with 3, as in an outage, and every later point stayed unrestorable. The scrub stopped at that pack for good.

## Cause

Only a 404 or wrong bytes counted as damage. A 503 cannot simply join them, or a throttled store would have every volume copied again.

## Options

| Way to tell | |
| --- | --- |
| MinIO's error code | It uses the same one when it is short of drives, and other stores have others |
| The label can be read | A store that fails half of its calls would pass that once in two |
| **Twelve rounds of a key beside the object, and the object** | If a store fails any share p of its calls, it alternates so with a chance of (p(1-p))^12, under one in 16 million |

Once a read has used up its patience, and the store has answered every try, the client makes that test. It then throws `ObjectRefused`, which is still "unavailable" to everyone else, so a served moment goes on waiting.
Collections and checks alone take it for damage. The object is never absent to them, so what it may refer to is held, and it is replaced only by its own bytes or by a rebuild that is proved.

## Tests and cost

`S3QuirksTest.TellsAnObjectThatIsRefusedFromAnOutage` and `test_a_pack_that_the_store_refuses_as_rotten_is_named_and_healed`. A read that fails in an outage makes one more request. The first read of a refused object takes the client's whole patience, 20 s; later ones do not.

## Catalogues and labels

These at first stayed outages. A search for the newest catalogue asks for many keys that do not exist, and a store with one part down may refuse those too: taking each refusal for an object would invent newer catalogues.
So a refusal is damage only for a version that is known to exist, by a later one, its twin, the listing or etcd. A reader then takes the twin, and the cluster stores both again. A cluster's own label that is refused is treated as one with wrong bytes:
the roster shows whose bucket it is, and the label is written again. `Refused.ACatalogueOrALabelIsStoredAgain` shows it.
