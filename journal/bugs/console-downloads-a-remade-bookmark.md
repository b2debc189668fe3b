# The console downloaded another moment than it showed

**Found by** a model that tried the console. **State:** fixed.

A bookmark was deleted and made again between picking it and clicking "Download". The page had kept the bookmark's name, since its time may be one that the clocks cannot place.

The page now keeps the position, for the download and for the commands that it offers. That is subject to neither names nor clocks.
`test_a_download_is_of_the_moment_shown_though_its_bookmark_is_made_again` shows it.
