//! How QuickJS calls the functions of the current run.

use super::{Run, access, with_run};
use crate::budget::STACK_OVERFLOW;
use crate::guard;
use crate::js::{Cx, Js, JsObject, JsResult};
use crate::raw::{Borrowed, Owned, Raw};
use rquickjs::{Error, Exception, Object, qjs};
use std::ffi::{c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::NonNull;

/// The `most` of a function that takes any number of arguments.
pub(super) const ANY: usize = usize::MAX;

pub(super) struct Native {
    name: &'static str,
    /// A strict game may pass no more arguments than this.
    most: usize,
    body: fn(&Run, &Args) -> JsResult<Owned>,
}

pub(super) const fn native(
    name: &'static str,
    most: usize,
    body: fn(&Run, &Args) -> JsResult<Owned>,
) -> Native {
    Native { name, most, body }
}

pub(super) struct Args<'a> {
    raw: &'a Raw,
    values: &'a [qjs::JSValue],
}

impl Args<'_> {
    /// The value must not be kept beyond the call.
    #[inline]
    pub fn at(&self, index: usize) -> Borrowed {
        // SAFETY: the caller in JavaScript keeps its arguments alive.
        unsafe { self.raw.borrow(self.values.get(index).copied().unwrap_or(qjs::JS_UNDEFINED)) }
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    /// Whether all but the first are what an array's method gives a callback. `roles.some(ctx.hasRole)` also passes an
    /// index and the array, and `Array.from({ length }, ctx.random)` an index.
    pub fn are_of_a_callback(&self) -> bool {
        self.at(1).is_number() && (self.at(2).is_array() || self.at(0).is_undefined())
    }
}

impl Native {
    fn call(&self, run: &Run, args: &Args, is_strict: bool) -> JsResult<Owned> {
        let Self { name, most, body } = self;
        if is_strict && self.has_too_many(args) {
            return run.convert.fail(&match *name {
                "kick" => access::KICK_USAGE.into(),
                _ => format!("ctx.{name} was given more arguments than the {most} that it takes"),
            });
        }
        if run.is_migrating.get() && *name != "log" {
            return run.convert.fail("a migration must be pure, so it cannot use the time or chance");
        }
        if guard::is_stack_low() {
            return Err(Exception::throw_range(&run.convert.cx, STACK_OVERFLOW));
        }
        body(run, args)
    }

    fn has_too_many(&self, args: &Args) -> bool {
        let can_be_a_callback = || self.most <= 1 || self.name == "all";
        (self.most..args.len()).any(|index| !args.at(index).is_undefined())
            && !(can_be_a_callback() && args.are_of_a_callback())
    }
}

/// An object with these functions. Strict ones refuse extra arguments, and their refusal outside a run cannot be caught.
pub(super) fn object_of(cx: &Cx, natives: &'static [Native], is_strict: bool) -> JsResult<JsObject> {
    let object = Object::new(cx.clone())?;
    for native in natives {
        let (context, data) = (cx.as_raw().as_ptr(), std::ptr::from_ref(native).cast_mut().cast());
        // SAFETY: the context is live, and `enter` expects this data, which is static.
        let function = unsafe {
            let made =
                qjs::JS_NewCClosure(context, Some(enter), c"".as_ptr(), None, 0, is_strict.into(), data);
            Js::from_raw(cx.clone(), made)
        };
        if function.is_exception() {
            return Err(Error::Exception);
        }
        object.set(native.name, function)?;
    }
    Ok(object)
}

unsafe extern "C" fn enter(
    context: *mut qjs::JSContext,
    _this: qjs::JSValue,
    count: c_int,
    values: *mut qjs::JSValue,
    is_strict: c_int,
    native: *mut c_void,
) -> qjs::JSValue {
    // SAFETY: QuickJS passes `count` arguments, and the data that `object_of` gave it.
    let (values, native) = unsafe {
        (
            if count > 0 { std::slice::from_raw_parts(values, count as usize) } else { &[] },
            &*native.cast::<Native>(),
        )
    };
    let result = with_run(|run| {
        let Some(run) = run else {
            // SAFETY: QuickJS passes the running context.
            let cx = unsafe { Cx::from_raw(NonNull::new_unchecked(context)) };
            let error = Exception::throw_type(
                &cx,
                "time, chance, logs and rows exist only inside a call or a handler",
            );
            return Err(if is_strict != 0 {
                cx.throw(super::make_uncatchable(&cx, cx.catch()))
            } else {
                error
            });
        };
        let (cx, args) = (&run.convert.cx, Args { raw: &run.convert.raw, values });
        // A panic must not unwind through C. It ends the run, which then resumes it.
        match catch_unwind(AssertUnwindSafe(|| native.call(run, &args, is_strict != 0))) {
            Ok(result @ (Ok(_) | Err(Error::Exception))) => result,
            Ok(Err(error)) => Err(Exception::throw_type(cx, &error.to_string())),
            Err(panic) => {
                run.panic.set(Some(panic));
                Err(cx.throw(run.game.stop.clone()))
            }
        }
    });
    result.map_or(qjs::JS_EXCEPTION, Owned::into_raw)
}
