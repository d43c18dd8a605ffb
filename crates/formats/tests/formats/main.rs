//! Statements, messages and signature files.

mod ecosystems;
mod signature_files;
mod subjects;
