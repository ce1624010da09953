//! What a node may take beside its budget. Whatever allocates goes by these, and so does the forecast of a node's size.

const BUDGET_PER_CODE_BYTE: usize = 8;
const LEAST_CODE_BYTES: usize = 24 << 20;
const MOST_CODE_BYTES: usize = 256 << 20;
const BUDGET_PER_TABLE_BYTE: usize = 8;
const MOST_TABLE_BYTES: usize = 512 << 20;

/// The most that a node's translated code takes.
pub fn translated_code_bytes(budget_bytes: usize) -> usize {
    (budget_bytes / BUDGET_PER_CODE_BYTE).clamp(LEAST_CODE_BYTES, MOST_CODE_BYTES)
}

/// The most that a node's tables of compressed copies take. That limits it to four for each page of its budget.
pub fn compression_table_bytes(budget_bytes: usize) -> usize {
    MOST_TABLE_BYTES.min(budget_bytes / BUDGET_PER_TABLE_BYTE)
}

/// How many lines each vCPU's cache has room for. That is enough for a pass of runahead, unless the node is tiny.
///
/// A home reserves no undo for lines, and must take back all that are out. So the lines of all `vcpus` together are bounded too.
pub fn line_cache_lines(budget_bytes: usize, vcpus: usize) -> usize {
    const BUDGET_PER_LINE: usize = 4096;
    const MOST_LINES: usize = 6144;
    const BUDGET_PER_LINE_OF_ANY_VCPU: usize = 512;
    const LEAST_SHARE_LINES: usize = 64;
    let share = LEAST_SHARE_LINES.max(budget_bytes / BUDGET_PER_LINE_OF_ANY_VCPU / vcpus.max(1));
    MOST_LINES.min(budget_bytes / BUDGET_PER_LINE).min(share)
}

/// A vCPU's chunks keep so many lines for each of those. Their TLB has one entry for so many of its own.
pub const PEEKED_PER_OWNED_LINE: usize = 4;
/// See [`PEEKED_PER_OWNED_LINE`].
pub const TLB_ENTRIES_PER_CHUNK_ENTRY: usize = 2;

/// No window of output is ever larger.
pub const MOST_OUTPUT_WINDOW_BYTES: usize = 32 << 20;

/// How much may wait in each of the windows that grow: those of the disks, of standard output and of a job's results.
pub fn output_window_bytes(budget_bytes: usize) -> usize {
    const BUDGET_PER_WINDOW_BYTE: usize = 128;
    MOST_OUTPUT_WINDOW_BYTES.min(budget_bytes / BUDGET_PER_WINDOW_BYTE)
}
