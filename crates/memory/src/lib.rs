//! Host memory that holds guest pages: a [`Frame`] is one page of it.

#![allow(unsafe_code)]

mod frame;

pub use frame::Frame;
