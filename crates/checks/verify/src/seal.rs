//! The seal that ends every line of a guest under test: ` |TIME HEARD INPUT_DIGEST OUTPUT_DIGEST`, in hex.
//!
//! The output digest covers every line that the guest remembers having printed, and the times in them never repeat.
//! So a line from a history that was rolled back breaks the digest of the next. `HEARD` counts the bytes of input so
//! far: a line that has heard a byte is work done after that byte was sent, whatever any clock says.

/// A line of the guest's, taken apart.
#[derive(Debug, Clone, Copy)]
pub struct Sealed<'a> {
    /// What the program printed.
    pub text: &'a str,
    /// All that the output digest covers of this line.
    pub covered: &'a str,
    /// The guest's clock, in ticks.
    pub time: u64,
    /// How many bytes of input the guest has read.
    pub heard: usize,
    /// The digest of those bytes.
    pub input_digest: u32,
    /// The digest of all lines up to and including this one.
    pub output_digest: u32,
}

impl<'a> Sealed<'a> {
    /// Fails if the line has no seal.
    pub fn parse(line: &'a str) -> Option<Self> {
        let (text, seal) = line.rsplit_once(" |")?;
        let [time, heard, input_digest, output_digest] = hex_words(seal)?;
        Some(Self {
            text,
            covered: &line[..=line.rfind(' ')?],
            time,
            heard: heard.try_into().ok()?,
            input_digest: input_digest.try_into().ok()?,
            output_digest: output_digest.try_into().ok()?,
        })
    }

    /// The vCPU whose work this line reports.
    pub fn cpu(&self) -> Option<usize> {
        self.text.split(' ').find_map(|word| word.strip_prefix("cpu=")?.parse().ok())
    }
}

/// Continues a digest, which starts from zero. It is FNV-1a.
pub fn digest(so_far: u32, bytes: &[u8]) -> u32 {
    bytes.iter().fold(so_far, |digest, &byte| (digest ^ u32::from(byte)).wrapping_mul(16_777_619))
}

/// Exactly `N` hexadecimal numbers with spaces between.
pub(crate) fn hex_words<const N: usize>(text: &str) -> Option<[u64; N]> {
    let words = text.split(' ').map(|word| u64::from_str_radix(word, 16).ok());
    words.collect::<Option<Vec<_>>>()?.try_into().ok()
}
