# A small program made `profile` ask for 30 GB

**How it showed.** The 100,000 symbols of a 3 MB input shared one name of 300 kB.

**Cause.** Each symbol had its own copy of its name, and nothing counted them.

**Fix.** One file's symbols may cost 128 MiB, and no file is added once all together cost 1 GiB. Only 64 program headers are read, since each can name the whole file. A C++ name whose plain form passes 64 KiB stays mangled, since that form can double with every few bytes.

**Test.** `tests/defects/security/symbols-fill-memory`, and unit tests in `crates/tools/symbols/src/table.rs`.

**Cost.** Code beyond those budgets is shown by its address.
