//! Which program this is. Builds that speak the same version of the protocol can run one guest together.

use std::sync::LazyLock;

use spanvm_transport::VERSION;

/// What `--version` prints after the program's name.
pub static LINE: LazyLock<String> =
    LazyLock::new(|| format!("{} (build {}, protocol {VERSION})", env!("CARGO_PKG_VERSION"), build()));

/// The hash of the sources. It stays in the program as text, where `strings` finds it.
pub fn build() -> &'static str {
    std::hint::black_box(env!("BUILD_ID"))
}
