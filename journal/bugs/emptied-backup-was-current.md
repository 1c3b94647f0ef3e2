# A following backup that was emptied during a round said that it was current

**Who found it.** An independent check of a record of requests.

**How it showed.** It went on reporting each new batch, and could not be restored.

**Cause.** The round wrote a current end into the empty place, and older packs are copied only beneath that end.

**Fix.** A round ends by reading the label again. A place with no label is copied afresh.

**Cost.** A few more calls in each round.

**Test.** `a_follower_whose_place_is_emptied_at_any_write_fills_it_again`.
