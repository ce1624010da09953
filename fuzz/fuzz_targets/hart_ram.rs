//! A few pages of RAM for the targets that run a hart.

use std::sync::OnceLock;

use spanvm_cpu::{Bus, Lookup};
use spanvm_memory::Frame;
use spanvm_units::{Access, GuestTime, PAGE_BYTES, PageNumber};

pub const PAGES: usize = 8;

pub struct Ram {
    pub frames: [Frame; PAGES],
    /// The most that may be done with each page.
    pub limits: [Option<Access>; PAGES],
}

impl Ram {
    /// Two zeroed RAMs. Frames are never freed, so every call returns the same ones.
    pub fn pair() -> [Self; 2] {
        static FRAMES: OnceLock<[[Frame; PAGES]; 2]> = OnceLock::new();
        FRAMES.get_or_init(|| [(); 2].map(|()| [(); PAGES].map(|()| Frame::leak()))).map(|frames| {
            frames.iter().for_each(|frame| frame.write(0, &[0; PAGE_BYTES]));
            Self { frames, limits: [Some(Access::Write); PAGES] }
        })
    }

    pub fn contents(&self) -> [[u8; PAGE_BYTES]; PAGES] {
        let mut pages = [[0; PAGE_BYTES]; PAGES];
        self.frames.iter().zip(&mut pages).for_each(|(frame, page)| frame.read(0, page));
        pages
    }
}

impl Bus for Ram {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        match self.frames.get(page.index()) {
            None => Lookup::NotRam,
            Some(_) if self.limits[page.index()] < Some(access) => Lookup::Missing,
            Some(&frame) => Lookup::Present(frame),
        }
    }

    fn now(&self) -> GuestTime {
        GuestTime(1)
    }
}
