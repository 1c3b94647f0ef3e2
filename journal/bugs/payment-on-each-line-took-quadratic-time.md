# A file with a payment on each line took quadratic time

**How it showed.** Packing one full batch took 15 s, against 1.3 s for the same bytes on the standard input.

**Cause.** The reader asked `Deserializer::end` whether more followed. Each "yes" built an error, and in a string its line number is counted from the file's start.

**Fix.** A file is read as a stream of values. An unchecked pack of 49,152 lines went from 25.8 to 1.4 CPU-seconds, in one run of each on a busy machine.

**Test.** `a_file_of_millions_of_lines_is_read`.
