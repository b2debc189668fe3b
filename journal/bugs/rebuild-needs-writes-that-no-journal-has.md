# A sound pack can bar a lost one's rebuild

**Found by** a model, by reading its own [fix](one-old-lost-pack-bars-rebuilding-folds.md). **State:** open.

## How it showed

A lost pack of compressed data is not rebuilt from the journals if a sound pack copies from it, and no journal has that one's writes.

## Cause

The rebuild must serve every pack that copies from the lost one's unfolded text, and needs those packs' writes for that.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
