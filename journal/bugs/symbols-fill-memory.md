# A small program made `profile` ask for 30 GB

**How it showed.** The 100,000 symbols of a 3 MB input shared one name of 300 kB.

**Cause.** Each symbol had its own copy of its name, and nothing counted them.

**Fix.** One file's symbols may cost 128 MiB, and no file is added once all together cost 1 GiB. Only 64 program headers are read, since each can name the whole file. A C++ name whose plain form passes 64 KiB stays mangled, since that form can double with every few bytes.

**Test.** `tests/defects/security/symbols-fill-memory`, and unit tests in `crates/tools/symbols/src/table.rs`.

**Cost.** Code beyond those budgets is shown by its address.

**Review.** Two more ways were found, and `crates/tools/symbols/src/names.rs` bounds both.

- A profile has a copy of the name for each instruction, so one busy function with a name of 30 MB still aborted `profile` under 2 GB. A name is now shown up to 1,024 characters, and one over 8 KiB stays mangled.
  The test is `long_name_is_not_copied_whole_for_each_instruction`.
- The demangler backtracks. One name of 71 bytes took 20 s, for each instruction. It now runs on a thread of its own, with 3 s to spare and 5 ms more for each name. Once it overruns that, all names stay mangled.
  That one thread cannot be stopped, and keeps a core and its memory until it is done or `top` is closed. The test is `name_that_makes_the_parser_backtrack_is_given_up`.
