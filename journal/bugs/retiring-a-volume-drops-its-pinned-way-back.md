# Retiring a volume drops the pinned moment before its primary changed

Found by a model tester.

## How it showed

A primary went back to an old copy, and `group show` said that the moment before was "pinned until" seven days later. Only that moment had the volume's last saved writes. The splitter was stopped, and `varve volume retire` ran without `--yes`. It asked nothing, and said "Earlier points keep it". After the next collection the moment was refused with 5, "retention has thinned it away". It showed in three runs of three. Without the retirement the moment stays.

With the default policy that needs a moment of over three days, or a retirement at any time before then.

## Cause

By reading: the pins are in `VolumeState::divergences`, and `retire` in stored/format/group_state.cc erases the volume. `with_pins_of_log` in stored/timeline/retention.cc looks only at present volumes. Alerts of encryption are kept in the group's state, and outlive their volume.

## Fix

These pins now lie in the group's state, as those of alerts do. So they outlive their volume. A retirement carries over those that 0.4.0 made.

## Test and cost

`WayBack.ItOutlivesItsVolume`.
