# A failed replacement opened a gap, and one without descriptors dropped clients

Model testers of the clients and of stress found these. The old splitter took its volumes back, met one passing error, and started alone at once. It had taken any error for the end of its patience, and now waits until `--max-stall` has really passed.

Each client needs a second descriptor on its way out, and one that got none was dropped. The old splitter now opens that many first, and refuses if it cannot. Handing over the very descriptor would need none, but a client that is still sending uses it until then.
Neither costs anything.

`Starting.OnePassingErrorMakesNoHostStartAlone` and `test_nothing_is_replaced_while_descriptors_are_short` show them.
