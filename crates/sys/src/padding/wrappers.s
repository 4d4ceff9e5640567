# A padded block lies one page into a real block that is two pages larger. The word before it is
# the tag. Before any other block is glibc's record of its size, which is never that large.
.set .Lpage, 4096
.set .Ltag, {tag}
.set .Lsmallest, 32 << 10
# A size of this many bits is left alone, so that padding cannot overflow.
.set .Ltoo_many_bits, 46
# glibc keeps this many freed blocks of each size for the thread, up to this size.
.set .Lcached, 7
.set .Llargest_cached, 1032
.set .Lbetween_flushes, 2039
.set .Lmost_set_apart, 256
.set .Lsizes, 64
.set .Lcredit_per_child, 2
.set .Lmost_middling, 32
.set .Larena_max, -8
.set .Lmost_arenas, 4096
# Parts of the thread's control block that glibc reserves and never uses. Any content is safe.
.set .Lcountdown, 0x38
.set .Lset_apart, 0x40
.set .Lcredits, 0x280
.set .Lmiddling, 0x44
.set .Lhas_set_arenas, 0x45

.pushsection .rodata
.globl tessellate_padding, tessellate_padding_end
.balign 16
tessellate_padding:
.Lstart:

.irp function, malloc, calloc, realloc, free, usable_size, mallopt, pthread_create
.Lreal_\function:
    .quad 0
.endr
.irp function, malloc, calloc, realloc, free, usable_size, mallopt, pthread_create
    .quad .Lwrap_\function - .Lstart
.endr

.macro tessellate_unless_large size, otherwise
    cmp \size, .Lsmallest
    jb \otherwise
    mov r11, \size
    shr r11, .Ltoo_many_bits
    jnz \otherwise
.endm

.macro tessellate_if_padded block, then
    test \block, \block
    jz 9f
    cmp qword ptr [\block - 8], .Ltag
    je \then
9:
.endm

.Lwrap_malloc:
    tessellate_unless_large rdi, .Lsmall_malloc
.Lpadded_malloc:
    add rdi, 2 * .Lpage
    mov rax, [rip + .Lreal_malloc]
# Calls the function in rax, and returns the padded block inside its result.
.Lcall_and_tag:
    push rax
    call rax
    pop rcx
    test rax, rax
    jz .Lreturn
    add rax, .Lpage
    mov qword ptr [rax - 8], .Ltag
.Lreturn:
    ret
.Lsmall_malloc:
    # Before rounding, which would make the largest sizes look small.
    cmp rdi, 16 * .Lsizes - 7
    jae .Lmiddling_malloc
    lea rax, [rdi + 7]
    shr rax, 4
    cmp byte ptr fs:[rax + .Lcredits], 0
    jne .Lspend_credit
.Lcount_malloc:
    dec qword ptr fs:[.Lcountdown]
    js .Lflush
.Lplain_malloc:
    jmp [rip + .Lreal_malloc]

# A thread's first few blocks of a page or more are the likeliest to be tables that all will read.
.macro tessellate_unless_early size, otherwise
    lea r11, [\size - .Lpage]
    cmp r11, .Lsmallest
    jae \otherwise
    cmp byte ptr fs:[.Lmiddling], .Lmost_middling
    jae \otherwise
    inc byte ptr fs:[.Lmiddling]
.endm
.Lmiddling_malloc:
    tessellate_unless_early rdi, .Lcount_malloc
    jmp .Lpadded_malloc

# A parent tends to make a record for each of its workers, one after another, and they would share a
# page. So for each thread that it has made, it may follow a few blocks of each size with a spare page.
.Lspend_credit:
    dec byte ptr fs:[rax + .Lcredits]
    add rdi, .Lpage
    jmp .Lplain_malloc
.Lwrap_pthread_create:
    xor eax, eax
1:  add byte ptr fs:[rax + .Lcredits], .Lcredit_per_child
    sbb r11d, r11d
    or byte ptr fs:[rax + .Lcredits], r11b
    inc eax
    cmp eax, .Lsizes
    jb 1b
    # Past eight threads for each CPU, glibc would share its arenas between threads on different nodes.
    # `mallopt` locks the main arena, so it is called only once.
    cmp byte ptr fs:[.Lhas_set_arenas], 0
    jne 2f
    inc byte ptr fs:[.Lhas_set_arenas]
    push rdi
    push rsi
    push rdx
    push rcx
    push rcx
    mov edi, .Larena_max
    mov esi, .Lmost_arenas
    call .Lwrap_mallopt
    pop rcx
    pop rcx
    pop rdx
    pop rsi
    pop rdi
2:  jmp [rip + .Lreal_pthread_create]
.Lwrap_mallopt:
    jmp [rip + .Lreal_mallopt]

# A block that one thread allocates and another frees joins the second one's cache, and is used for
# its temporaries ever after, in a page that belongs to the first. So now and then the cache for the
# size in rdi is emptied and refilled from the thread's own arena. Once it is full again, the blocks
# that it had go back to their own arenas.
.Lflush:
    mov qword ptr fs:[.Lcountdown], .Lbetween_flushes
    sub dword ptr fs:[.Lset_apart], 1
    adc dword ptr fs:[.Lset_apart], 0
    cmp rdi, .Llargest_cached
    ja .Lplain_malloc
    push rbx
    push rbp
    push rbp
    sub rsp, 2 * .Lcached * 8
    mov rbp, rdi
    xor ebx, ebx
1:  mov rdi, rbp
    call [rip + .Lreal_malloc]
    mov [rsp + rbx * 8], rax
    inc ebx
    cmp ebx, 2 * .Lcached
    jb 1b
2:  mov rdi, [rsp + rbx * 8 - 8]
    call [rip + .Lreal_free]
    dec ebx
    jnz 2b
    mov rdi, rbp
    add rsp, 2 * .Lcached * 8
    pop rbp
    pop rbp
    pop rbx
    jmp .Lplain_malloc

.Lwrap_calloc:
    mov rax, rdi
    mul rsi
    jo .Lplain_calloc
    cmp rax, .Llargest_cached
    jbe .Lsmall_calloc
    tessellate_unless_large rax, .Lmiddling_calloc
.Lpadded_calloc:
    mov edi, 1
    lea rsi, [rax + 2 * .Lpage]
    mov rax, [rip + .Lreal_calloc]
    jmp .Lcall_and_tag

.Lmiddling_calloc:
    tessellate_unless_early rax, .Lplain_calloc
    jmp .Lpadded_calloc
# Records for workers are often zeroed, and made before any of them. So every thread may set its first
# few zeroed blocks apart, and one more for each flush.
.Lsmall_calloc:
    cmp dword ptr fs:[.Lset_apart], .Lmost_set_apart
    jae .Lplain_calloc
    inc dword ptr fs:[.Lset_apart]
    mov edi, 1
    lea rsi, [rax + .Lpage]
.Lplain_calloc:
    jmp [rip + .Lreal_calloc]

.Lwrap_free:
    tessellate_if_padded rdi, .Lfree_padded
    jmp [rip + .Lreal_free]
.Lfree_padded:
    sub rdi, .Lpage
    jmp [rip + .Lreal_free]

.Lwrap_usable_size:
    tessellate_if_padded rdi, .Lsize_padded
    jmp [rip + .Lreal_usable_size]
.Lsize_padded:
    sub rdi, .Lpage
    push rdi
    call [rip + .Lreal_usable_size]
    pop rdi
    sub rax, 2 * .Lpage
    ret

.Lwrap_realloc:
    tessellate_if_padded rdi, .Lresize_padded
    tessellate_unless_large rsi, .Lplain_realloc
    # A block that is large and has no padding was aligned. Copying it could cost a great deal.
    push rdi
    push rsi
    push rsi
    call [rip + .Lreal_usable_size]
    pop rsi
    pop rsi
    pop rdi
    cmp rax, .Lsmallest + .Lpage
    jb .Lmove
.Lplain_realloc:
    jmp [rip + .Lreal_realloc]
.Lresize_padded:
    tessellate_unless_large rsi, .Lunpad
    sub rdi, .Lpage
    add rsi, 2 * .Lpage
    mov rax, [rip + .Lreal_realloc]
    jmp .Lcall_and_tag
.Lunpad:
    test rsi, rsi
    jnz .Lmove
    sub rdi, .Lpage
    jmp [rip + .Lreal_realloc]

# Copies the block in rdi to a new one of rsi bytes, and frees it.
.Lmove:
    push rbx
    push rbp
    push r12
    mov rbx, rdi
    mov rbp, rsi
    mov rdi, rsi
    call .Lwrap_malloc
    mov r12, rax
    test rax, rax
    jz .Lmoved
    mov rdi, rbx
    call .Lwrap_usable_size
    cmp rax, rbp
    cmova rax, rbp
    mov rcx, rax
    mov rsi, rbx
    mov rdi, r12
    rep movsb
    mov rdi, rbx
    call .Lwrap_free
.Lmoved:
    mov rax, r12
    pop r12
    pop rbp
    pop rbx
    ret

tessellate_padding_end:
.popsection
