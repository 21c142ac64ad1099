//! The few operations of QuickJS's C interface that every run uses, without the wrappers of rquickjs.
//!
//! Each value and each name of rquickjs holds a counted reference to its context, and is itself counted even if it is a
//! number. Setting one property thus makes about ten calls into C. The types here rely instead on the rule of `engine`, that
//! the context outlives every value. `journal/cheaper-calls.md` has the measurements.

use crate::js::{Cx, Js, JsResult};
use rquickjs::{Error, qjs};
use std::mem::ManuallyDrop;
use std::ops::Deref;

/// An interned property name.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Name(qjs::JSAtom);

/// A value that somebody else keeps alive.
pub(crate) type Borrowed = ManuallyDrop<Js>;

/// A counted reference to a value, with none to its context.
pub(crate) struct Owned(Borrowed);

impl Owned {
    /// Gives the reference to QuickJS.
    #[inline]
    pub fn into_raw(self) -> qjs::JSValue {
        ManuallyDrop::new(self).as_raw()
    }
}

impl From<Js> for Owned {
    fn from(value: Js) -> Self {
        let value = ManuallyDrop::new(value);
        // SAFETY: the value's reference to its context is given up once, here, and the engine holds another.
        drop(unsafe { std::ptr::read(value.ctx()) });
        Self(value)
    }
}

impl Deref for Owned {
    type Target = Js;

    #[inline]
    fn deref(&self) -> &Js {
        &self.0
    }
}

impl Drop for Owned {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: this holds one reference to the value.
        unsafe {
            if qjs::JS_VALUE_HAS_REF_COUNT(self.as_raw()) {
                qjs::JS_FreeValue(self.ctx().as_raw().as_ptr(), self.as_raw());
            }
        }
    }
}

/// Makes and reads the values of one context.
pub(crate) struct Raw(ManuallyDrop<Cx>);

impl Raw {
    #[inline]
    pub fn of(cx: &Cx) -> Self {
        // SAFETY: the copy is never dropped, so it takes no reference from the original.
        Self(ManuallyDrop::new(unsafe { std::ptr::read(cx) }))
    }

    #[inline]
    fn cx(&self) -> *mut qjs::JSContext {
        self.0.as_raw().as_ptr()
    }

    /// # Safety
    /// `value` must be of this context, and outlive the result.
    #[inline]
    pub unsafe fn borrow(&self, value: qjs::JSValue) -> Borrowed {
        // SAFETY: the result is never dropped, so it gives up neither of the references that it lacks.
        ManuallyDrop::new(unsafe { Js::from_raw(std::ptr::read(&*self.0), value) })
    }

    /// # Safety
    /// `returned` must be a new reference from a function of this context, or its sign of an exception.
    #[inline]
    unsafe fn take(&self, returned: qjs::JSValue) -> JsResult<Owned> {
        // SAFETY: the result keeps the value alive.
        unsafe {
            if qjs::JS_IsException(returned) {
                Err(Error::Exception)
            } else {
                Ok(Owned(self.borrow(returned)))
            }
        }
    }

    #[inline]
    fn immediate(&self, value: qjs::JSValue) -> Owned {
        // SAFETY: the four callers' values refer to no memory.
        Owned(unsafe { self.borrow(value) })
    }

    #[inline]
    pub fn undefined(&self) -> Owned {
        self.immediate(qjs::JS_UNDEFINED)
    }

    #[inline]
    pub fn null(&self) -> Owned {
        self.immediate(qjs::JS_NULL)
    }

    #[inline]
    pub fn bool(&self, flag: bool) -> Owned {
        self.immediate(if flag { qjs::JS_TRUE } else { qjs::JS_FALSE })
    }

    /// The interpreter's quick paths are for numbers that are tagged as integers.
    #[inline]
    pub fn number(&self, number: f64) -> Owned {
        let is_integer = f64::from(number as i32).to_bits() == number.to_bits();
        self.immediate(if is_integer {
            qjs::JS_MKVAL(qjs::JS_TAG_INT, number as i32)
        } else {
            qjs::__JS_NewFloat64(number)
        })
    }

    #[inline]
    pub fn text(&self, text: &str) -> JsResult<Owned> {
        // SAFETY: QuickJS copies the bytes.
        unsafe { self.take(qjs::JS_NewStringLen(self.cx(), text.as_ptr().cast(), text.len() as _)) }
    }

    /// A `Uint8Array`.
    #[inline]
    pub fn bytes(&self, bytes: &[u8]) -> JsResult<Owned> {
        // SAFETY: QuickJS copies the bytes.
        unsafe { self.take(qjs::JS_NewUint8ArrayCopy(self.cx(), bytes.as_ptr(), bytes.len() as _)) }
    }

    #[inline]
    pub fn object(&self) -> JsResult<Owned> {
        // SAFETY: the context is live.
        unsafe { self.take(qjs::JS_NewObject(self.cx())) }
    }

    /// The name lasts as long as the engine.
    pub fn intern(&self, name: &str) -> JsResult<Name> {
        // SAFETY: QuickJS copies the bytes.
        let atom = unsafe { qjs::JS_NewAtomLen(self.cx(), name.as_ptr().cast(), name.len() as _) };
        if atom == qjs::JS_ATOM_NULL { Err(Error::Exception) } else { Ok(Name(atom)) }
    }

    pub fn text_of(&self, name: Name) -> JsResult<Owned> {
        // SAFETY: the name is live.
        unsafe { self.take(qjs::JS_AtomToValue(self.cx(), name.0)) }
    }

    #[inline]
    pub fn get(&self, object: &Js, name: Name) -> JsResult<Owned> {
        // SAFETY: both are live.
        unsafe { self.take(qjs::JS_GetProperty(self.cx(), object.as_raw(), name.0)) }
    }

    #[inline]
    pub fn has(&self, object: &Js, name: Name) -> JsResult<bool> {
        // SAFETY: both are live.
        checked(unsafe { qjs::JS_HasProperty(self.cx(), object.as_raw(), name.0) })
    }

    #[inline]
    pub fn set(&self, object: &Js, name: Name, value: Owned) -> JsResult<()> {
        // SAFETY: all are live, and QuickJS takes the value's reference.
        checked(unsafe { qjs::JS_SetProperty(self.cx(), object.as_raw(), name.0, value.into_raw()) })
            .map(drop)
    }

    pub fn array(&self, items: impl Iterator<Item = JsResult<Owned>>) -> JsResult<Owned> {
        // SAFETY: the context is live.
        let array = unsafe { self.take(qjs::JS_NewArray(self.cx())) }?;
        for (index, item) in (0..).zip(items) {
            // SAFETY: the array is live, and QuickJS takes the item's reference.
            checked(unsafe {
                qjs::JS_SetPropertyUint32(self.cx(), array.as_raw(), index, item?.into_raw())
            })?;
        }
        Ok(array)
    }

    #[inline]
    pub fn prototype(&self, object: &Js) -> JsResult<Owned> {
        // SAFETY: the object is live.
        unsafe { self.take(qjs::JS_GetPrototype(self.cx(), object.as_raw())) }
    }

    /// Visits what `Object.keys` lists. `visit` must not keep a name.
    #[inline]
    pub fn for_each_key(&self, object: &Js, mut visit: impl FnMut(Name) -> JsResult<()>) -> JsResult<()> {
        let (mut list, mut count) = (std::ptr::null_mut(), 0);
        let flags = (qjs::JS_GPN_STRING_MASK | qjs::JS_GPN_ENUM_ONLY) as _;
        // SAFETY: on success the list has `count` entries, and holds their names until it is freed.
        unsafe {
            checked(qjs::JS_GetOwnPropertyNames(
                self.cx(),
                &raw mut list,
                &raw mut count,
                object.as_raw(),
                flags,
            ))?;
            let visited = (0..count as usize).try_for_each(|index| visit(Name((*list.add(index)).atom)));
            qjs::JS_FreePropertyEnum(self.cx(), list, count);
            visited
        }
    }

    #[inline]
    pub fn call<const N: usize>(&self, function: &Js, args: [&Js; N]) -> JsResult<Owned> {
        let mut args = args.map(Js::as_raw);
        // SAFETY: the caller keeps all the values alive, and QuickJS only borrows them.
        unsafe {
            self.take(qjs::JS_Call(
                self.cx(),
                function.as_raw(),
                qjs::JS_UNDEFINED,
                N as _,
                args.as_mut_ptr(),
            ))
        }
    }
}

/// What tells an object from every other that is alive. `None` for any other value.
#[inline]
pub(crate) fn identity(value: &Js) -> Option<usize> {
    // SAFETY: an object's value holds a pointer.
    value.is_object().then(|| unsafe { qjs::JS_VALUE_GET_PTR(value.as_raw()) }.addr())
}

#[inline]
pub(crate) fn class_of(value: &Js) -> qjs::JSClassID {
    // SAFETY: the value is live.
    unsafe { qjs::JS_GetClassID(value.as_raw()) }
}

/// Lets the objects that inherit from this one be assigned properties that are read-only on it.
pub(crate) fn allow_shadowing(value: &Js) {
    unsafe extern "C" {
        /// It is one of the patches in `vendor/rquickjs-sys`.
        fn JS_AllowShadowing(value: qjs::JSValue);
    }
    // SAFETY: the value is live.
    unsafe { JS_AllowShadowing(value.as_raw()) }
}

#[inline]
fn checked(status: std::ffi::c_int) -> JsResult<bool> {
    if status < 0 { Err(Error::Exception) } else { Ok(status > 0) }
}
