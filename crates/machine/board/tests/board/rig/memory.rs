//! Guest RAM whose pages come and go, and which holds the board to the rules of [`Dma`].

use std::collections::HashMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_board::{Dma, Miss};
use spanvm_units::{Access, PAGE_BYTES, PageNumber, RAM_BASE};

pub struct Memory {
    pages: HashMap<PageNumber, Box<[u8; PAGE_BYTES]>>,
    bytes: u64,
    unallocated: u64,
    chance_present: f64,
    random: ChaCha8Rng,
    /// The page that was last fetched. It serves exactly one access.
    fetched: Option<Miss>,
    /// A page whose home does not answer.
    pub unreachable: Option<PageNumber>,
    /// The pages that the board has said it will use.
    pub expected: Vec<PageNumber>,
    /// How many accesses the board has tried.
    pub accesses: u64,
}

impl Memory {
    pub fn new(bytes: u64) -> Self {
        Self {
            pages: HashMap::new(),
            bytes,
            unallocated: RAM_BASE,
            chance_present: 1.0,
            random: ChaCha8Rng::seed_from_u64(0),
            fetched: None,
            unreachable: None,
            expected: Vec::new(),
            accesses: 0,
        }
    }

    pub fn keep_pages_with(&mut self, chance: f64, seed: u64) {
        self.chance_present = chance;
        self.random = ChaCha8Rng::seed_from_u64(seed);
    }

    pub fn fetch(&mut self, miss: Miss) {
        self.fetched = Some(miss);
    }

    /// Finds room that starts `before_page_end` bytes short of a page's end.
    pub fn allocate(&mut self, len: usize, before_page_end: u64) -> u64 {
        let address =
            (self.unallocated + before_page_end).next_multiple_of(PAGE_BYTES as u64) - before_page_end;
        self.unallocated = address + len as u64;
        assert!(self.unallocated <= RAM_BASE + self.bytes, "the test needs more RAM");
        address
    }

    pub fn put(&mut self, mut address: u64, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let rest = self.rest_of_page(address);
            let len = rest.len().min(bytes.len());
            rest[..len].copy_from_slice(&bytes[..len]);
            (address, bytes) = (address + len as u64, &bytes[len..]);
        }
    }

    pub fn get(&mut self, address: u64, len: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        while bytes.len() < len {
            let rest = self.rest_of_page(address + bytes.len() as u64);
            bytes.extend_from_slice(&rest[..rest.len().min(len - bytes.len())]);
        }
        bytes
    }

    pub fn get_number(&mut self, address: u64, len: usize) -> usize {
        self.get(address, len).iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte))
    }

    fn rest_of_page(&mut self, address: u64) -> &mut [u8] {
        assert!(address < RAM_BASE + self.bytes, "an access beyond RAM");
        let page = self.pages.entry(PageNumber::containing(address).unwrap());
        &mut page.or_insert_with(|| Box::new([0; PAGE_BYTES]))[address as usize % PAGE_BYTES..]
    }

    fn access(&mut self, miss: Miss, offset: usize, len: usize) -> Result<&mut [u8], Miss> {
        assert!(len > 0 && offset + len <= PAGE_BYTES, "an access that is empty or crosses a page");
        self.accesses += 1;
        let present = self.fetched.take_if(|fetched| *fetched == miss).is_some()
            || self.random.random_bool(self.chance_present);
        if !present || self.unreachable == Some(miss.page) {
            return Err(miss);
        }
        Ok(&mut self.rest_of_page(miss.page.address() + offset as u64)[..len])
    }
}

impl Dma for Memory {
    fn expect(&mut self, page: PageNumber, _: Access) {
        self.expected.push(page);
    }

    fn read(&mut self, page: PageNumber, offset: usize, into: &mut [u8]) -> Result<(), Miss> {
        self.access(Miss { page, access: Access::Read }, offset, into.len())
            .map(|at| into.copy_from_slice(at))
    }

    fn write(&mut self, page: PageNumber, offset: usize, from: &[u8]) -> Result<(), Miss> {
        self.access(Miss { page, access: Access::Write }, offset, from.len())
            .map(|at| at.copy_from_slice(from))
    }

    fn load_u16(&mut self, page: PageNumber, offset: usize) -> Result<u16, Miss> {
        assert!(offset.is_multiple_of(2), "a misaligned atomic");
        let mut bytes = [0; 2];
        self.read(page, offset, &mut bytes).map(|()| u16::from_le_bytes(bytes))
    }

    fn store_u16(&mut self, page: PageNumber, offset: usize, value: u16) -> Result<(), Miss> {
        assert!(offset.is_multiple_of(2), "a misaligned atomic");
        self.write(page, offset, &value.to_le_bytes())
    }
}
