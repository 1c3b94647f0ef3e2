# `tutti outcomes` printed nothing while the archive was down

**Found by** an independent test of the connectors.

**How it showed.** The API served each published outcome, and the command printed none.

**Cause.** It asks for a long page, and a page that is not full needs the archive.

**Fix.** Before a follower gives up, it reads the outcomes one at a time.

**Test.** `a_follower_gets_the_published_outcomes_while_the_archive_is_down`.

**Cost.** They come only after the timeout, and a command that fails takes 2 s longer.
