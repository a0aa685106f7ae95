use bexley_types::PagedVector;
use proptest::prelude::*;

proptest! {
    #[test]
    fn behaves_like_a_vec_and_leaves_clones_unchanged(operations: Vec<(u8, u8)>) {
        let (mut vector, mut model) = (PagedVector::<u8, 4>::default(), Vec::new());
        let mut clones = Vec::new();
        for (kind, value) in operations {
            let index = usize::from(value % 24);
            match kind % 4 {
                0 => prop_assert_eq!(vector.pop(), model.pop()),
                1 => prop_assert_eq!(
                    vector.get_mut(index).map(|item| std::mem::replace(item, kind)),
                    model.get_mut(index).map(|item| std::mem::replace(item, kind))
                ),
                _ => {
                    vector.push(value);
                    model.push(value);
                }
            }
            prop_assert_eq!((vector.len(), vector.get(index)), (model.len(), model.get(index)));
            clones.push((vector.clone(), model.clone()));
        }
        for (clone, expected) in clones {
            prop_assert!(clone.iter().eq(&expected));
            let items = clone.into_pages().flat_map(|(page, length)| page[..length].to_vec());
            prop_assert!(items.eq(expected));
        }
    }
}

#[test]
fn a_write_copies_only_its_page() {
    let mut vector = PagedVector::<u8, 4>::default();
    (0..12).for_each(|value| vector.push(value));
    let clone = vector.clone();
    vector[5] = 99;
    let is_shared = |index| std::ptr::eq(&vector[index], &clone[index]);
    assert_eq!([0, 4, 8].map(is_shared), [true, false, true]);
}
