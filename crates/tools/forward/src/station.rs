//! Who is on the guest's network: the client's gateway, and any number of visitors.

use std::net::Ipv4Addr;

use crate::GATEWAY_ADDRESS;

/// The guest's port for visits. `guest/linux/runner/listen.c` has the same one, and the same range of addresses.
pub(crate) const VISIT_PORT: u16 = 1;
const VISITORS: Ipv4Addr = Ipv4Addr::new(10, 128, 0, 0);
const VISITOR_BITS: u32 = 23;

/// One party on the guest's network.
#[derive(Clone, Copy, Debug)]
pub struct Station {
    pub(crate) address: Ipv4Addr,
}

impl Station {
    pub(crate) const GATEWAY: Self = Self { address: GATEWAY_ADDRESS };

    /// A visitor. Its address is drawn from eight million, so nobody has to hand them out.
    pub fn visitor() -> Self {
        Self { address: (VISITORS.to_bits() + rand::random_range(1..(1 << VISITOR_BITS) - 1)).into() }
    }

    /// Its Ethernet address. The gateway's is the same as QEMU's.
    pub fn mac(self) -> [u8; 6] {
        let [a, b, c, d] = self.address.octets();
        [0x52, 0x55, a, b, c, d]
    }
}
