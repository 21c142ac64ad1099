//! A run that is abandoned skips the destructors of Rust's frames. It must not leave memory behind outside the engine.

use crate::World;
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use zonedb_model::Cells;
use zonedb_model::logic::Entry;

thread_local! {
    /// The bytes that this thread has allocated, less those that it has freed.
    static HELD: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it passes everything on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size() as isize);
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - layout.size() as isize);
        // SAFETY: the caller's promises are the same.
        unsafe { System.dealloc(block, layout) }
    }
}

/// The rejections are kept, as a shard keeps them in its record of calls.
#[test]
fn a_failed_run_holds_on_to_no_copy_of_its_strings() {
    let bodies = [
        "ctx.insert(doc, { a: huge, b: huge, get c() { exhaust() } })",
        "ctx.insert(doc, { bytes: new Uint8Array(4e6), get c() { exhaust() } })",
        "let rope = huge; for (let n = 0; n < 4; n++) rope += rope; ctx.insert(doc, { a: large, b: rope })",
        "const nest = (n) => ctx.insert(doc, { a: large, get b() { n ? nest(n - 1) : exhaust() } }); nest(5)",
        "ctx.insert(doc, { list: Object.defineProperty([large, ''], 1, { get: exhaust }) })",
        "ctx.log(huge, huge, ...Array(500).fill(large), { toJSON: exhaust }); exhaust()",
        "ctx.log(large.slice(0, 100), { toJSON: exhaust })",
        "ctx.between(doc, 'a', large, { toJSON: exhaust })",
        "ctx.reject(huge)",
        "throw new Error(huge)",
        "throw huge",
    ];
    for body in bodies {
        let mut world = World::new(&format!(
            "const text = t.string().optional(), exhaust = () => new Uint8Array(1e8);
            export const doc = table({{ id: t.key(), a: text.indexed(), b: text, c: text, bytes: t.bytes().optional(),
                list: t.list(t.string()).optional() }});
            export const f = call(hero, {{}}, (ctx) => {{
                const huge = 'x'.repeat(4e6), large = 'x'.repeat(60_000);
                {body};
            }});"
        ));
        let mut run =
            || world.logic.run(Entry::Call("f"), &Cells::default(), &mut world.zone).unwrap_err().reason;
        run();
        let before = HELD.get();
        let rejections = [(); 4].map(|()| run());
        let bytes_a_run = (HELD.get() - before) / 4;
        assert!(bytes_a_run < 4096, "`{body}` left {bytes_a_run} bytes: {:.100}", rejections[0]);
    }
}
