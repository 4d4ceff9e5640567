.globl tessellate_go_back, tessellate_threshold, tessellate_go_on, tessellate_owed_kick
.globl tessellate_threshold_start, tessellate_threshold_end

# Saves or loads each general register but r11, which points to the frame.
.macro tessellate_each_register saving
    .set .Lslot, {registers}
    .irp register, r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp
    .ifnc \register, r11
    .if \saving
    mov [r11 + .Lslot], \register
    .else
    mov \register, [r11 + .Lslot]
    .endif
    .endif
    .set .Lslot, .Lslot + 8
    .endr
.endm
.set .Lsaved_r11, {registers} + 3 * 8
.set .Lsaved_rip, {registers} + 16 * 8
.set .Lsaved_flags, {registers} + 17 * 8

tessellate_go_back:
    .irp register, rbx, rbp, r12, r13, r14, r15
    push \register
    .endr
    mov [rdi + {host_rsp}], rsp
    mov rax, [rdi + {guest_fs}]
    wrfsbase rax
    mov r11, [rdi + {own_frame}]
    mov eax, [r11 + {features}]
    mov edx, [r11 + {features} + 4]
    xrstor64 [r11]
    push qword ptr [r11 + .Lsaved_flags]
    popfq
    tessellate_each_register 0
    mov r11, [r11 + .Lsaved_r11]
    mov byte ptr gs:[{selector}], {block}
tessellate_threshold_start:
    jmp qword ptr gs:[{way_out}]
tessellate_go_on:
    jmp rcx
tessellate_owed_kick:
    ud2

# GS is this thread's switch if it is outside the window, and knows the thread's FS.
tessellate_threshold:
    rdgsbase r11
    shr r11, {window_bits}
    jz tessellate_go_on
    rdfsbase r11
    cmp r11, gs:[{guest_fs}]
    jne tessellate_go_on
    mov byte ptr gs:[{selector}], {allow}
tessellate_threshold_end:
    mov r11, gs:[{own_frame}]
    # As the instruction would have left them.
    add rcx, 2
    tessellate_each_register 1
    mov [r11 + .Lsaved_rip], rcx
    mov rsp, gs:[{host_rsp}]
    pushfq
    pop rax
    mov [r11 + .Lsaved_flags], rax
    mov [r11 + .Lsaved_r11], rax
    push 0
    popfq

    mov eax, [r11 + {features}]
    mov edx, [r11 + {features} + 4]
    xsave64 [r11]
    # The kernel's frames always claim these two.
    or byte ptr [r11 + {xstate_bv}], {x87_and_sse}
    push {default_mxcsr}
    ldmxcsr [rsp]
    pop rax

    add r11, {own_context}
    mov gs:[{context}], r11
    mov qword ptr gs:[{info}], 0
    mov rax, gs:[{host_fs}]
    wrfsbase rax
    .irp register, r15, r14, r13, r12, rbp, rbx
    pop \register
    .endr
    ret
