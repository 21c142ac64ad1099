//! Takes the place of the C library's file functions in this crate's test program. A call outside any watched folder goes
//! straight through.

use super::watch::{Call, Step, Watched};
use libc::{DIR, c_char, c_int, c_uint, c_void, mode_t, off64_t};
use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// Defines a function of the C library. Its body is given the watch over `$path`, that path within the watched folder, and
/// a closure that makes the real call.
macro_rules! stand_in_for {
    ($name:ident($($arg:ident: $type:ty),*) -> $result:ty, $path:expr, |$watched:ident, $inside:ident, $real:ident| $body:expr) => {
        #[unsafe(no_mangle)]
        extern "C" fn $name($($arg: $type),*) -> $result {
            type Real = unsafe extern "C" fn($($type),*) -> $result;
            static REAL: OnceLock<Real> = OnceLock::new();
            // SAFETY: The C library has a function of this name and type.
            let real = REAL.get_or_init(|| unsafe {
                let name = concat!(stringify!($name), "\0");
                std::mem::transmute::<*mut c_void, Real>(libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()))
            });
            // SAFETY: These are the arguments that the caller meant for that function.
            let $real = || unsafe { real($($arg),*) };
            match Watched::over(|| $path) {
                Some(($watched, $inside)) => $body,
                None => $real(),
            }
        }
    };
}

stand_in_for!(open64(name: *const c_char, flags: c_int, mode: mode_t) -> c_int, named(name), |watched, path, real| {
    let is_emptied = flags & libc::O_TRUNC != 0;
    watched.make(Call::Open, &path, -1, real, |_| (flags & libc::O_CREAT != 0).then(|| Step::Create { path: path.clone(), is_emptied }))
});

stand_in_for!(pwrite64(fd: c_int, bytes: *const u8, count: usize, at: off64_t) -> isize, opened(fd), |watched, path, real| {
    // SAFETY: The call has just read that many bytes from there.
    let written = |count| unsafe { std::slice::from_raw_parts(bytes, count as usize) }.to_vec();
    watched.make(Call::Write, &path, -1, real, |count| Some(Step::Write(path.clone(), at as usize, written(count))))
});

stand_in_for!(pread64(fd: c_int, bytes: *mut u8, count: usize, at: off64_t) -> isize, opened(fd), |watched, path, real| {
    watched.make(Call::Read, &path, -1, real, |_| None)
});

stand_in_for!(read(fd: c_int, bytes: *mut c_void, count: usize) -> isize, opened(fd), |watched, path, real| {
    watched.make(Call::Read, &path, -1, real, |_| None)
});

stand_in_for!(ftruncate64(fd: c_int, length: off64_t) -> c_int, opened(fd), |watched, path, real| {
    watched.make(Call::Truncate, &path, -1, real, |_| Some(Step::Truncate(path.clone(), length as usize)))
});

// No real sync is made, since the record says what is durable.
stand_in_for!(fdatasync(fd: c_int) -> c_int, opened(fd), |watched, path, real| {
    watched.make(Call::Sync, &path, -1, || 0, |_| Some(Step::Sync(path.clone())))
});

stand_in_for!(fsync(fd: c_int) -> c_int, opened(fd), |watched, path, real| {
    watched.make(Call::SyncFolder, &path, -1, || 0, |_| Some(Step::Sync(path.clone())))
});

stand_in_for!(rename(from: *const c_char, to: *const c_char) -> c_int, named(from), |watched, path, real| {
    watched.make(Call::Rename, &path, -1, real, |_| Some(Step::Rename(path.clone(), watched.inside(&named(to)?)?)))
});

stand_in_for!(mkdir(name: *const c_char, mode: mode_t) -> c_int, named(name), |watched, path, real| {
    watched.make(Call::MakeFolder, &path, -1, real, |_| Some(Step::MakeFolder(path.clone())))
});

stand_in_for!(unlink(name: *const c_char) -> c_int, named(name), |watched, path, real| {
    watched.make(Call::Remove, &path, -1, real, |_| Some(Step::Remove(path.clone())))
});

stand_in_for!(unlinkat(folder: c_int, name: *const c_char, flags: c_int) -> c_int, named_in(folder, name), |watched, path, real| {
    watched.make(Call::Remove, &path, -1, real, |_| Some(Step::Remove(path.clone())))
});

stand_in_for!(opendir(name: *const c_char) -> *mut DIR, named(name), |watched, path, real| {
    watched.make(Call::List, &path, std::ptr::null_mut(), real, |_| None)
});

stand_in_for!(
    statx(folder: c_int, name: *const c_char, flags: c_int, mask: c_uint, found: *mut libc::statx) -> c_int,
    named_in(folder, name),
    |watched, path, real| watched.make(Call::Stat, &path, -1, real, |_| None)
);

fn named(name: *const c_char) -> Option<PathBuf> {
    // SAFETY: A caller that gives a name gives a C string.
    let name = (!name.is_null()).then(|| unsafe { CStr::from_ptr(name) })?;
    Some(OsStr::from_bytes(name.to_bytes()).into())
}

fn named_in(folder: c_int, name: *const c_char) -> Option<PathBuf> {
    let name = named(name)?;
    if name.is_absolute() { Some(name) } else { Some(opened(folder)?.join(name)) }
}

/// The name of a deleted file ends in " (deleted)", so nothing is taken to be written under its old one.
fn opened(fd: c_int) -> Option<PathBuf> {
    std::fs::read_link(Path::new("/proc/self/fd").join(fd.to_string())).ok()
}
