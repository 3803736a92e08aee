//! The [`macro@boxed`] attribute. `journal/build-and-ci.md` has what it saves.

use proc_macro::TokenStream;
use quote::{format_ident, quote};
use syn::visit_mut::{self, VisitMut};
use syn::{FnArg, ImplItemFn, Lifetime, Pat, ReturnType, parse_macro_input, parse_quote};

/// Compiles an `async fn` once, where it is defined, by returning its future in a box.
///
/// A plain `async fn` is compiled again, with all that it awaits, in each code unit that awaits it.
/// So put this on every one that other modules call, unless it is generic. The future must be `Send`.
///
/// As with a plain one, the future owns every argument, so a guard is held even if it is unused:
///
/// ```
/// # use std::sync::Arc;
/// #[cranny_boxed::boxed]
/// async fn length(text: &str, _guard: Arc<()>) -> usize {
///     text.len()
/// }
///
/// let guard = Arc::new(());
/// let future = length("text", guard.clone());
/// assert_eq!(Arc::strong_count(&guard), 2);
/// drop(future);
/// assert_eq!(Arc::strong_count(&guard), 1);
/// ```
#[proc_macro_attribute]
pub fn boxed(_: TokenStream, function: TokenStream) -> TokenStream {
    let ImplItemFn { attrs, vis, mut sig, block, .. } = parse_macro_input!(function);
    let mut borrows = Borrows(sig.generics.lifetimes().map(|it| it.lifetime.clone()).collect());
    let declared = borrows.0.len();
    let mut bindings = Vec::new();
    for (index, argument) in sig.inputs.iter_mut().enumerate() {
        borrows.visit_fn_arg_mut(argument);
        let FnArg::Typed(argument) = argument else { continue };
        let name = match &*argument.pat {
            Pat::Ident(it) => it.ident.clone(),
            _ => format_ident!("argument_{index}"),
        };
        let pattern = std::mem::replace(&mut *argument.pat, parse_quote!(#name));
        bindings.push(quote! {
            #[allow(clippy::redundant_locals)]
            let #name = #name;
            #[allow(clippy::redundant_locals)]
            let #pattern = #name;
        });
    }

    for lifetime in borrows.0[declared..].iter().chain([&parse_quote!('call)]) {
        sig.generics.params.push(parse_quote!(#lifetime));
    }
    for lifetime in &borrows.0 {
        sig.generics.make_where_clause().predicates.push(parse_quote!(#lifetime: 'call));
    }
    let output = match &sig.output {
        ReturnType::Default => quote!(()),
        ReturnType::Type(_, output) => quote!(#output),
    };
    sig.asyncness = None;
    sig.output = parse_quote!(-> ::std::pin::Pin<Box<dyn Future<Output = #output> + Send + 'call>>);
    let statements = block.stmts;
    TokenStream::from(quote! {
        #(#attrs)*
        #[inline(never)]
        #[allow(mismatched_lifetime_syntaxes)]
        #vis #sig {
            Box::pin(async move {
                // Gives the block its type before any `?` or `return` needs it.
                if let Some(output) = None::<#output> {
                    return output;
                }
                #(#bindings)*
                #(#statements)*
            })
        }
    })
}

/// Names each elided lifetime of a signature, so that the box can be bound by it.
struct Borrows(Vec<Lifetime>);

impl VisitMut for Borrows {
    fn visit_lifetime_mut(&mut self, lifetime: &mut Lifetime) {
        if lifetime.ident == "_" {
            lifetime.ident = format_ident!("borrow_{}", self.0.len());
            self.0.push(lifetime.clone());
        }
    }

    fn visit_receiver_mut(&mut self, receiver: &mut syn::Receiver) {
        match &mut receiver.reference {
            Some((_, it)) => self.visit_lifetime_mut(it.get_or_insert_with(|| parse_quote!('_))),
            None => self.visit_type_mut(&mut receiver.ty),
        }
    }

    fn visit_type_reference_mut(&mut self, reference: &mut syn::TypeReference) {
        reference.lifetime.get_or_insert_with(|| parse_quote!('_));
        visit_mut::visit_type_reference_mut(self, reference);
    }

    /// The lifetimes in `Fn(&T)` are the closure's own.
    fn visit_parenthesized_generic_arguments_mut(
        &mut self,
        _: &mut syn::ParenthesizedGenericArguments,
    ) {
    }
}
