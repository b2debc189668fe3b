# A rollback was refused within the manual's limits

Model testers of the operator's tools, of stress and of the record of requests found three ways.

| When | The cause | Now |
| --- | --- | --- |
| A device had grown since the point | The rollback wanted to shrink it | It keeps its size, and gets zeros beyond the point's end. Serving only a part would not outlast a restart, and leaving the end alone would keep later metadata there |
| The group had 4,096 bookmarks | The rollback makes one | Its bookmarks may exceed the limit by 64. Deleting one of the user's would destroy something unasked |
| The clocks had stepped back | The bookmark is named after the log's time, which then stands still | The next free millisecond names it |

`test_a_device_that_has_grown_is_rolled_back_at_its_new_size` shows the first. The other two have only been shown by their testers' scripts.
